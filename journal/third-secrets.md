# Real ciphers in the third core

## The problem
Only what a mapping selects may leave a peer in readable form. The bookkeeping needs more: the key of a row's home, the names of invented values, tags in notices, the source of each claim, and the deposits.
The prototype hid the first four behind a fast hash that is no secret function, two of them with no key at all, and encrypted deposits with AES-CTR, unauthenticated, with the stamp as the nonce. An old copy that repeats a stamp would have repeated a key stream.

All of it must be deterministic: peers compare sealed keys and names, and a recovered peer must say exactly what it had said.

## Options
Most peers run with the first compiler only, which has no intrinsics for SHA or AES. Nanoseconds of CPU for one call, the best of five rounds of 100,000, on JDK 25:

| | input in bytes | first compiler | both |
|---|---|---|---|
| komihash (the prototype) | 20 | 21 | 5 |
| SipHash-2-4 (Guava) | 20 | 379 | 178 |
| SipHash-128 (Bouncy Castle) | 20 | 104 | 77 |
| SHA-256 with the key in front | 20 | 752 | 76 |
| HMAC-SHA-256 | 20 | 2,241 | 265 |
| HMAC-SHA-256, then AES-CTR | 150 | 4,983 | 398 |
| AES-GCM (the second core's deposits) | 150 | 6,631 | 526 |
| ChaCha20-Poly1305 | 150 | 2,102 | 860 |

## The choice
| what | how | why |
|---|---|---|
| tags and invented names | HMAC under the network's key, with the last 256 remembered | every peer has that key, and SipHash promises nothing to somebody who has its key |
| the source of a claim | SipHash under the peer's key | there is one for each claim, and nobody else computes it |
| homes and deposits | SIV: 12 bytes of an HMAC are both the vector of AES-CTR and the proof | it needs no nonce, so one cipher does for both. ChaCha20 is faster, but needs 28 bytes and a nonce that no restore repeats |

## What it costs
`crosswalk-lab count --dir D --peers 60 --rows 20000 --seed 9 --rate 1000 --seconds 5`, with the first compiler only, for each derived row of the run. Both columns have the new deposits. They are single runs on a busy machine, so the times are rough.

| | fast hashes | keyed |
|---|---|---|
| µs | 167 | 179 |
| puts | 7.13 | 7.13 |
| bytes written | 914 | 930 |
| bytes sent | 190 | 195 |

In a profile of the second, tags, sources and the cipher together had 53 of the engine's 981 samples, and deposits were 21 of those.

## Open at that time
[The first cure has since been built](third-leaks-and-leaving.md).

**A relay that drops a key seals it under the network's key.** It was sent that key, its own mapping does not select it, and a return may reach the home by another route, so the home must be able to open it. The two share no other key.
No frame or disk has the key in readable form, but a peer further on that runs other code could decrypt it, where otherwise it could only try out student numbers against the tag. Three cures were weighed, and none is built:

- The home seals its key at once if any mapping on a way back drops it. That is a few lines, but a new laptop anywhere would then change what the home says.
- Each open home travels with its sealed form too, for about 25 bytes on each claim.
- Peers derive an X25519 key from their own, and tell the public half ahead of their claims. That costs nothing for a row, but is one more thing that spreads through the whole network.
