# Streams used up the heap

**Found by** a tester who had not written the code. A person who may only read ended a peer by opening some dozens of streams.

**Cause.** Each kept all her keys, and nothing counted them together.

**Fix.** They keep hashes, within a budget for each person and for all (`StreamBudget`).

**Test.** `ReadBudgetsTest.herStreamsLeaveRoomForOthers`.
