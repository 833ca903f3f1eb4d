# Keeping what a history would lose

**Problem.** [History is folded from the events](history.md), and a step can rewrite those. Two cases were known: `apply --drop-rows`, and a visit that was ended offline. The contract lists each change that a peer has shown.

The first guess was that only retractions do this. They do not. A late delete orphans a later correction without retracting it, a late value of higher rank hides a later one, a shown transaction can be held
afterwards, and other trust reads the same events in another way. So the rule is about entries, and not about events.

| option | verdict |
|---|---|
| Keep every step | A put and a deposit for each changed row of grading week. Not built |
| Keep retracted events, with the time of their end | It covers only retractions, and a lost disk would need the events in the log. Not built |
| Compare on arrival | The work is cut up already. But it misses what shows between the arrival and its turn. Not built |
| Freeze a row's whole history at the first loss | Each later late edit would have to be appended, and a missed one breaks the chain. Not built |
| **Compare a row's entries before and after a step, and keep the lost ones** | Chosen |

## How

An entry is *lost* if its transaction no longer gives the values that it gave. It is then stored at its place, and overrides what the events say there. One more record, the *catch-up*, stands at the time of the step,
and says only "from here on as the events say". Entries are applied cell by cell, and the catch-up is worked out when it is read. So the chain holds whatever comes later, even if a loss goes unnoticed.

A step compares only the rows in which it takes back an event that shows, or uncovers one before a later one. A large step does that page by page, in the preview that it makes anyway.
What is kept goes into the own log, 64 kB at a time, as a transaction without edits. So it is deposited, encrypted, and comes back with the log. That needed format 12.

## Checked

`ScenarioHistoriesTest` now lists every history after each sentence, and requires all earlier values to be there still. On all 729 playable scenarios the first version failed 21:

- Most had the later change in another item: a fill, a merged spelling or a moved row. The check now follows those.
- A transaction was held in the step that brought a further part of it, and so was taken for one that had never shown. That now goes by serials.
- A course went with its last visible exam while another was held, which is no event at all.
- Five were the test's own mistake. What comes back of an own transaction changes its entry, so it now looks only at idle peers.
- One is an old copy's recovery, which remains: see below. The test does not compare across a recovery.

## Cost

`count --peers 300 --rows 100000 --seed 9 --rate 5000 --seconds 5`, once each and side by side on a busy machine. For a derived row, while running:

| | puts | bytes written | bytes sent | bytes allocated | microseconds | the whole run's processor time |
|---|---|---|---|---|---|---|
| before | 8.30 | 1,072 | 274 | 48,844 | 141.5 | 229 s |
| after | 8.30 | 1,072 | 274 | 49,208 | 144.8 | 213 s |

Nothing was kept in it.

## What it does not give

A peer cannot keep what is taken back while it has no disk: only that disk knew what had shown. Closing that means depositing every step.
