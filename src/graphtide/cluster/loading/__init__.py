"""Turning Parquet files into snapshot 0 of every partition, on one machine or on many.

Each *loader* checks its own rows, and divides them by partition. Then it builds some partitions
from the rows of every loader, and saves their snapshots. One *coordinator* keeps the loaders in
step and sees no rows. Nothing counts until it has put the replicas in the topology, so a load that
was interrupted at any point is simply done again.
"""
