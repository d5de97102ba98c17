"""What workers send each other, and by which way."""
