# Finds that had no test

Testers found the first five on real peers, at 4a0cef3c. The table is as they wrote it.

| steps | what shows | cause | at 5f680421 |
|---|---|---|---|
| a, b and a laptop form a two-way chain, with ids on all tables, and accept each other's deletes. a enters Ada as R0, and b Bob as R1. a enters an exam of Bob's, and then swaps their numbers in one transaction, by way of a third | At b and the laptop the exam is Ada's. Nothing is held or listed | Not traced | Right |
| Back home up, and add mappings to a host and back. The host regrades a visitor, and the visit ends. Restore the backup | Home has the first grade again, and the host's own child row is held | By reading, `Uptake` logs a second late start, and `LateStarts` takes the later one | Right |
| Back a source up, remove its mapping with `--keep-rows`, edit at the source, and restore the backup | The target gets those edits | Probably the same | Right |
| In the first network, the offline laptop renumbers a's student. b enters her exam, and a regrades it | a shows the old grade after the return. Swaps beside offline edits also put a name, a regrade and a remark into other rows, for which holds were not looked at | Not traced | Not tried |
| South has PostgreSQL, accepts north's deletes, and is offline. North deletes Ann, and later gives her number to Bob | In south's database Bob has Ann's id, unshared note and invoice | Not traced | Wrong too |
| `faults --virtual --offices`, seeds 740004 and 740067 | After a lost disk the own log has a gap | An entry can leave ahead of earlier ones that lack copies | Wrong too |
| The same, seeds 740012 and 740081, and six more of 200 | Half a transaction shows in those two. The six have late edits or misnamed waits | Not traced | Not tried |

The swaps and the regrade are cured by [identities that travel](../identity-travels.md), the restores by [logging each edition](../when-a-mapping-begins.md), and the half transactions by [hidden context](../hidden-context.md). `AttachedNewcomerTest` and `GapInTheLogTest` have the other two.
