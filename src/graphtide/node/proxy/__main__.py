"""`python -m graphtide.node.proxy CONFIG.json`."""

from graphtide.node.proxy.process import main

if __name__ == "__main__":
    main()
