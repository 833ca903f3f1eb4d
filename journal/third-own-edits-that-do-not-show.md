# Own edits that did not show

Six of 13 wrong seeds in 4,000 were acknowledged edits that readers did not see. They had one cause in common: the edit was checked against what *mappings* see, and only where some rule runs within the peer.
Now each row that a transaction names is compared with what readers see, after it is uncovered and before it is answered. A difference refuses it as `would_not_show`. In the usual case that is one comparison with a row that the step has worked out anyway.

A refusal is the last resort, so these were mended at their source:

| what was typed | what went wrong |
|---|---|
| A new key and a value together | The value did not override a correction of higher rank |
| An edit of a row whose predecessor's delete is held | Readers see the two as one, and the edit went to the dead one. So a delete reached nobody |
| A placeholder that the same transaction fills | It kept the id's type in a `DECIMAL` column |
| A placeholder as a key that nothing binds | It was resolved all the same, and found another row |

An edit of a held own row used to be taken if it merely touched the row at fault. The hold is now lifted by way of trial. So an own transaction that is held for two rows must be corrected in one go, or undone.

## A laptop's transaction in two steps

Nobody waits for a laptop. So on a cycle, what it made of its own transaction's echo came after the seal. Waiting for good would keep a closed laptop's work from everybody, against promise 1.
Its neighbour now waits for that answer only while the laptop is connected and has no backlog. Nothing is stored for that, and nothing is ever stuck.
