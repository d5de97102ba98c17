"""The same job in PyG and in Pathway, for comparison. See README.md."""
