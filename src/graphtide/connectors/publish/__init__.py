"""`graphtide publish`: the feed of changed embeddings, kept in a store that the user runs."""
