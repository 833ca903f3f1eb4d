# Waits that are still open

| how it shows | found by | cause | test that is expected to fail |
|---|---|---|---|
| A peer leaves before it has sealed a correction. A later edit that takes that value along, such as a new key, waits for it between connected peers | the fault test, tangled seed 9005 | Only its origin can seal a transaction, and nothing may show that is made from a hidden one | `OpenWaitsTest` |
| With many rows stuck, a peer that has never had anything of their origin does not list them | reading | It hears of an outage only [as a guest](../third-pages.md), up to a fixed amount. Nothing later of that origin shows before it is told | `OpenWaitsTest` |
