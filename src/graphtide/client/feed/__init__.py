"""The feed of changed embeddings, as its consumer sees it."""
