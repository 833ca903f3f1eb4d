# Checking a neighbour's constants and origins

The second core refused another constant than a head names, and an origin that cannot feed the sender. The third did neither, and three cases of `ImpostorTest` failed.
A refused frame is sent again for ever, so a check that can refuse an honest one is worse than none.

## Constants
| option | result |
|---|---|
| check every change | refused an honest frame in a random network: a row that comes home is addressed to its key there |
| check every cell, and the key only of a claim that gives a row | chosen. No refusal in the scenarios (2 seeds), `serial --changes 4 --seeds 150 --edits 100`, `faults --virtual 8`, `ConversionTest` and `RandomChangesTest` |

Each column is checked by itself against all texts that the mapping has had, since a claim can go on saying a value of a former text.
Numbers are compared as `REAL`, since a former text's constant is fitted to a column that has been widened since. A fraction may come in each of its roundings. A column for which a former text had a variable is not checked, since that text's values can come at any time.
A head without constants costs a loop over an empty list. That was not measured.

## Placeholders
A neighbour may only offer a value, and only if one of its mappings has ever copied a column here. The second core also wanted a row of the sender's to have named that placeholder, but such a sender can write that row.
Asking whether the column can hold placeholders would refuse honest frames: that depends on editions further up, which the receiver need not have. For the same reason a laptop checks no origins.

## Origins
A campus takes nothing in the name of an origin from which no chain of mappings leads, or has led, to the sender (`ImpostorTest`).

After an edition adds `east -> south`, south's honest frames in east's name would look forged to a north that lacks it. So such an edition stops the links from south to other campuses until they have it too
(`Numbering.noteLinksFrom`, `AddedByAnEditionTest.aRelaysNewFeederIsNotTakenForAnImpostor`). Links to laptops go on, which is why those check no origins.

Former chains must count. Remove `east -> south` with `--keep-rows`: the interface says that those rows keep their provenance and can still be passed on.
If north then loses its disk, an honest south sends them again in east's name, although no chain leads from east any more.
