# A stuck peer said that it was healthy

**Found by** the test runs of the API and of plain use. During a deadlock, and during turns that never ended, `/v1/health` answered 200, and `/v1/status` did not answer.

**Cause.** Health takes no turn of the engine, so that a busy peer passes. Nothing told busy from stuck.

**Fix.** `Watchdog` looks once a second. After sixty looks at one turn that has written nothing, health is a 503 `engine_stuck`. Status waits two seconds for a turn, and then answers as of the last one.

**Cost.** A turn that rightly works for over a minute without a write is reported too, until it ends.

**Test.** `DriverTest.aTurnThatGetsNowhereIsStuckUntilItEnds`.
