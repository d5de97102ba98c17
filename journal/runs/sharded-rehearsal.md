# A rehearsal for 1,000 small machines

## The questions, written before the run

1. Do the scripts work from end to end on machines of one core, with a worker's machine destroyed?
2. What does such a machine give a worker: how much memory, how fast a link, and how often a stall?

Eighteen workers are the fewest that have the grid, with one to lose.
