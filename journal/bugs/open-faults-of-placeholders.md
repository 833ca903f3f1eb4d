# Open faults of placeholders

All were **found by** the test run of a registrar's term, on real peers and in plain use. The causes are as read. No fix has been tried, and each has a scenario that is a known gap.

| what happens | cause | scenario |
|---|---|---|
| A correction does not reach a row of which one mapping invents two | `Echoes` gives up on two invented ids. The rows used to come home twice, with the correction in the duplicate. Since echoes that lose a key column are stopped, there is no duplicate, and the correction is lost | `4-a-correction-finds-one-of-two-marks` |
