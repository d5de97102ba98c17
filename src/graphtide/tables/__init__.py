"""Files and frames in, updates out: Parquet, text and Arrow, and the folders of graphs."""
