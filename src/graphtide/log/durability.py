"""Making files, and the names that folders give them, survive a power cut."""

import os
from pathlib import Path


def sync(*paths: Path) -> None:
    """Flush each file or folder. After a rename, it is the folder that needs it."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
