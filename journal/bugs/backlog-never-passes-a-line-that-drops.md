# A backlog never passed a slow line that dropped

**Found by** the test run of field laptops.

**Seen.** On a line of 128 kbit/s that dropped every 20 s, a laptop sent 1.5 MB over five connections, and none of its 400 sheets arrived.

**Cause.** Each connection began with one frame of up to 512 KiB of deposits, and a frame counts only if it arrives whole. Messages had the same fault, with 256 KiB.

**Fix.** Deposits leave in frames of 16 KiB. The window of messages starts at 16 KiB after a connection has dropped with some on their way, and grows by what is taken (`Outbox`).
Starting every connection so was tried: it made a backlog on a long way fall behind in `BacklogTest`. A window that follows the line's speed was not, since a slow campus would then never count as stuck.

**Left.** One transaction whose deposit is larger than a connection carries still never passes.

**Test.** `SlowLaptopTest`.
