# Rewriting the manual

## The problem

At `d4c60629` the README had 2,138 words, of which over half listed bugs. `docs/` had 64,180 and the changelog 16,463. The caps were 1,200, 45,000 and 3,000.
A reviewer had found sentences that only their author could decode, and most figures were from 0.1.0 or 0.4.0. The pages had grown by one sentence for each bug that was fixed.

## Options

| | |
|---|---|
| Take the manual of `cb3d18e0` as it is | It reads well, but has 62,921 words in `docs/`, and describes an engine from before five releases of fixes. |
| Shorten each sentence | That is how the riddles came about. |
| **Take its structure, and write each page again from today's facts** | Chosen. Its tutorial and picture are used as they were, and its glossary nearly so. |

## What was cut, and where it went

We kept what a user can act on: what to type, what is refused and why, what a fault costs, and every limit that a user can meet. We dropped how the engine gets there, which the source and the journal have.

- Each release's list of fixes is in [a page of its own](fixed-in-each-release.md), and [the old figures](runs/figures-of-earlier-releases.md) likewise.
- The upgrade steps and notices of harm are in `docs/upgrading.md`, sorted by release. A step that a later release undid was left out, since one upgrades straight to the newest.
- The options of the benchmark and the soak, 5,900 words, are beside the lab's own README. That is a move, and not a cut, but `docs/` would be within its cap with them too.
- Bounds that only the engine meets, such as the number of registry keys, are no longer listed. `docs/operations.md` at `d4c60629` has all of them, and each still has its test.
- [The list of promises](promises-of-0.9.0.md) treated every sentence of the old manual as a promise. It is now a record. The guarantees' page is what we promise.

## What a fresh reader found

A model that had not seen Graphtide followed the README's first example, the tutorial and `make demo` in a new clone. It then read every page, and compared the manual with that of `d4c60629`. No person has done either.

- **Every step worked.** It did not run `make test` or `make test-all`.
- **Shortening had dropped the second half of many sentences,** which held the remedy or the exception. Notices of harm had lost what to do about them.
  The costliest loss was that, after a restore, a writer that starts again from sequence 0 has its batches taken for repeats. Another was that a restored copy which follows a slot stops the original's connector.
- **It had also made some claims false.** The README said that the tutorial's cluster survives the loss of a machine. The guarantees said that with several replicas no read fails, where the known issues said that one can.
- **Our own words were the main obstacle** on a page that is reached from a search: *marked*, *table*, *plain topic*, *too far ahead* and *whole copy*. Pages now define them, link the glossary, or use plainer ones.
- **The product still speaks that way.** In the tutorial, `export` prints "nearly every window scans all the arcs of every hub" to somebody who has met none of those words.

What was put back came from the old manual. About a dozen of those claims were tried on a cluster, and held. The others were not run again.
