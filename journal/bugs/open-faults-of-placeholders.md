# Open faults of placeholders

All were **found by** the tester of a registrar's term, on real peers and in plain use. The causes are as read. No fix has been tried, and each has a scenario that is a known gap.

| what happens | cause | scenario |
|---|---|---|
| Two peers fill in one id for two courses, and these merge | A taken key is looked for only by the peer that fills. Admission has no fault for two named placeholders that resolve to one key | `3-two-fills-of-one-id-merge-no-courses` |
| A filled id reaches a table that distrusts its author | Bindings follow by the general trust alone | `4-a-table-that-distrusts-a-peer-takes-no-fill-of-it` |
| A correction does not reach a row of which one mapping invents two | `Echoes` gives up on two invented ids. The rows used to come home twice, with the correction in the duplicate. Since echoes that lose a key column are stopped, there is no duplicate, and the correction is lost | `4-a-correction-finds-one-of-two-marks` |
