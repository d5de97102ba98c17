"""`graphtide replay`: embeddings as of past moments, from files and with no cluster."""
