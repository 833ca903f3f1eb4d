# A laptop's insert ended outside its rights

**Found by** the random judge, `crosswalk-lab rights`. In seed 153 a laptop replaced a draft by a row with another default. In seed 194 its new exam took the state `final` from a row that the campus had hidden under that key. In seed 59 it regraded a final exam that it had made its own by an `expect`.

**Cause.** The check predicted the row from the typed cells, and knew a laptop's own row only by its birth.

**Fix.** The new row must meet the right by itself too. Beside a hidden row, the insert is folded into the row's state and the result is judged. A row is the laptop's own if the laptop supports it.

Seeds 1057, 1091 and 1185 had the same cause with a row that the campus had deleted: a person's or a laptop's new key brought its values back, and a laptop's update of it counted in its successor. A person's new or moved row is now judged as it shows, too.
In seed 1776 an exam that was meant for a refused student went to the former law student who had that number. A row whose key the laptop has tried to take is now judged as it is.

**Test.** The last three cases are in `RowsThatHaveLeftTest`. The others have only the judge, whose seeds draw other edits whenever the core changes.
