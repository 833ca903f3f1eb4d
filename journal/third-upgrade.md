# Upgrading to the third core

**State: the translation works, and a peer cannot use it yet.** With `CROSSWALK_CORE=third` a peer refuses a folder of formats 4 to 9, and leaves it as it is.

## The problem
What users stored must open whole. The third core keeps timelines of rows and of what each has said, and none of that is in an old store.

## Options

| option | result |
|---|---|
| Translate the state: each shown row, with its stamps and spellings | In the prototype, 112 faults in 1,438 points of the scenarios. A grade no longer stayed at home after its visit, since the visit was gone |
| **Translate the history: the old log, page by page, and compute the rest again** | 1 fault there |
| Keep the second core for old transactions | Not tried: it would never be deleted |

An old edit names no birth, so it becomes a *keyed edit*, whose row is looked up on replay. Old transactions keep their clocks and ids, and come before all new ones. The first edition numbers its peers by their old hash, so that equal clocks keep their order.

`Conversion` only reads the old store, and writes a new one that has nothing but the translated log, the used blocks of ids and the mark of a recovery. The usual repair does the rest. So a crash or a full disk on the way leaves the old store whole.

## Results
The prototype had read only dumps. `ConversionTest` reads the real RocksDB folders of 8910e27, d496f29, fc44f179 and 6bd11ff6 (formats 4, 6, 7 and 8), edits on, undoes an old transaction by its old id, and compares every table.
All four end with the tables that 6bd11ff6 showed, and with their own placeholders and holds. My first guess was to expect each release's own tables. That failed three times, each time on a row that a later release had mended.

`crosswalk-lab upgrade scenarios/[0-9]* scenarios/models` plays each scenario on the second core (format 9) up to a line, converts every disk, and plays on. The scenario's own expectations judge the rest, but for those about steps.
It takes each line at which a run of transactions begins or ends, up to the scenario's first fault.

| at da2c8b31 | points |
|---|---|
| every row, placeholder and hold stays, and the rest passes | 1,950 |
| some placeholders get other names, and the rest passes | 265 |
| a row or a hold changes, and the rest passes | 104 |
| **the rest fails** | **140** |
| the second core falls short before that line | 43 |

I read about twenty of the changes. Most looked like the second core's known bugs, or the rulings of the new meaning. None has been diagnosed.

A first run had crashes in the reader of pages. The reader was right: some lines stand for many sentences, and the harness converted a converted disk.

## What is missing, worst first
1. **Placeholders get other names** where a table's ids are shared with a laptop or another peer, or a code was corrected. Most failures are only a later line that expects the old name. But in some an edit under the old name is refused as a missing row (`UpgradePointTest`).
2. **A converted peer waits for all its neighbours**, laptops too, as after a lost disk. So peers cannot be upgraded one at a time. The plan is to serve an editable picture of the old rows meanwhile, and to take what an absent laptop had given from the old store, as the claims of its earlier life.
3. A backup, or a store that was recovering, is refused: the end of its log lies with its neighbours, in the old cipher. Those deposits are not carried over either.
4. Some tables stay as wrong as the second core had them, as in `4-a-resit-in-one-transaction-ends-the-old-exam`. I suspect that the fault is in the log itself.
5. The list of changed rows for the operator; a column's first default after a change of definition; the rename that commits the new store.
6. The translator keeps a peer's own events in the heap.
