# A manual for strangers

## The problem

A review of the project found that an engineer could take over the engine, but not read its documents. At `cd57590f` they had 57,000 words on 26 pages, and:

- The README's first screen said what Graphtide does, but not what problem that solves. The three lines from a PyG model came on its second screen.
- The index was one flat list. Nothing told a guide from a table of internal bounds, and `operations.md` had 13 sections in 7,500 words.
- Our words were defined in the middle of the page on architecture, and used everywhere else without a hint. "Slice" had three meanings.
- Earlier rounds had kept pages short by compressing sentences, such as "It decodes." and "Each row has a disruption budget of one pod", where the row was one of a table.
- Figures stood on seven pages, several with "not yet on 0.3.0" beside them.

## The options

| | for | against |
|---|---|---|
| Cut to about 20,000 words, and move the rest here | It would be short. | [The list of promises](../checks/PROMISES.md) is drawn from these pages, and counts a promise as broken if its page comes to say less. Most of the bulk is such statements: limits, refusals and what each fault does. |
| Folders for tutorial, guides, reference and explanations | The kind of each page would show in its path. | Error messages, the changelog and this journal name the pages by path. |
| **Keep every statement, one subject to a page, with the common case first** | A newcomer's path is short, and the fine print is still there to look up. | The whole is no shorter. |

We took the third. The manual grew to 61,000 words: plain sentences are longer than compressed ones, and that outweighed the past runs that left. What shrank is what a newcomer must read.
The page on models went from 3,800 words to 1,400, and the exporter's rules, the limits, memory, upgrades, backups and the glossary have pages of their own. All that concerns only old releases is in one table, on the page about upgrading.

## How it was checked

- A script listed each number, name in backquotes and link to the journal that the old pages had and the new ones lack. Those that were not just reworded were past measurements, which are in [runs/](runs/README.md), or a few internal names.
- Another looked for each name in backquotes in the source. The documented metrics were compared with a live gateway's, the options with `--help`, and the limits, by reading, with a list of the source's constants.
  That found `/metrics` to have 374 series with three replicas, where we said about 200 at any size, and two `pip install` lines that named the package where all others install from the source folder.
- The examples run in the suite, as before.

That does not check sentences about behaviour. The list of promises does.

## The status page

We looked at it in Chromium under load, with three whole copies and with two replicas of three shards, and paused a worker and a log node.

| what was wrong | now |
|---|---|
| Nine tenths of each bar of "Time to apply updates" was idle time, and a step that had only slept could count as the slowest. | Steps are chosen and drawn by their work. |
| The bar for memory was full for the largest worker, however empty that was. Nothing showed how near it was to refusing writes. | A column shows the share of its limit. |
| Whole copies had columns for waiting on each other, which they never do, and for changes a second, which was twice the updates beside it. | Only shards have those. |
| "replica 1 has 1 of 1 workers silent", and a row with no name | "replica 1 is silent", with the name that the page last saw. |
| A fault pushed the workers' last columns out of sight. The first two bars overlapped. A red band had no explanation. | Mended. |

A page that is opened after a worker fell silent still cannot name it. While no replica has all its workers, the counts of vertices and edges leave out those that are missing.
