# Fixing 0.6.0: costs, checks and leads

## What the fixes cost
