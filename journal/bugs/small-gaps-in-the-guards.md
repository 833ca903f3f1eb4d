# Small gaps in the guards

**Found by** the test run of guards, each once.

| seen | cause | fix | test |
|---|---|---|---|
| `laptop` with the name of a revoked and retired laptop succeeded, and gave it the revoked certificate | its folder under `secrets/` was still there | it is refused before anything is written | `GuardedCommandsTest` |
| The error line of a command printed another peer's escape characters | only tables and the shell replaced them | every command's failure does | `GuardedCommandsTest` |
| `GET /console/%zz` was a 500, and wrote a stack trace to the log with no token | only the query's escapes were checked | the path's are too | `ServerTest` |

Two more were no bugs when looked at. A laptop that is added after a renewal by a clock far ahead is accepted, since making its keys renews all (`IssuerTest`).
The token of a verdict is a hash under the peer's own key (`Passes`), and other tokens cover stamps, positions and placeholders, but no real value.
