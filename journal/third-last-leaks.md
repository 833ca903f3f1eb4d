# The leaks that format 10 still had

## A changed filter sent the past

A text that replaced a dropped one took over its whole time, so that the rows which stay keep their history. So a filter that went from Arts to Law sent every deleted student of Law.

| option | |
|---|---|
| Start the new text at its edition | On paper. Edits under a row's former key would no longer follow it, a held delete would lose its row, and all rows would be sent again |
| Repeat only what had been sent | On paper. That depends on arrival, and is lost with the disk |
| **Run the old time by the overlap of the two texts** | Chosen. The old body is laid on the new one, and columns that the old head lacked are left out. It is a function of the editions alone |

No text runs between a drop and its undoing. A target's delete of a row whose past has gone is now kept, in case the row comes back.
`serial --edits 100 --changes 6 --as-if-always --kinds DROP,ALTER,ADD,RETIRE_DROP` on seeds 7000 to 7099 ended as if the last definition had always been in force, before and after. Seed 7043 lacked a ghost's patch in both.

**Left.** A retired peer that is put back gets no break: under a held regrade its row came back without a letter, and was held with all that followed. One text cannot select the union of several. A mapping that replaces two at once still takes over their whole time.

## A neighbour in another's name

A peer need not have the editions that do not concern it, so it did not know who feeds its neighbour, and checked no name. But it need only know that of the peers which it knows: one that it has not heard of has no rank there.
So a link between campuses now also waits for an edition that first lets an older peer feed the sender. Where all campuses already feed each other, none does, and adding a laptop never does.
The check is of use only against a peer that few others feed. A laptop is fed by its campus, and so can name all whom that can.

## An exam whose visit ends in the same transaction

The readers of a row that has ended are now run before the rest of the transaction, so the ends of a delete's fan-out leave first. Those of an update's fan-out still may not.

**With two routes no order helps.** The office enters an exam, which goes to north at once, and deletes the visit, which goes there by way of east. North joins the two for south.
North has the exam, and the visit as it was. Had the office not deleted the visit, it would have just the same, and promises 1 and 5 want the exam sent on, also while east is away.
The office could tell the two apart for it, by naming each transaction's other routes. But then each relay would wait for all of them before it sends, and on a cycle two relays would wait for each other. We did not build that.

## An id that follows a withdrawn placeholder

South had a student under a placeholder. She leaves, and north then gives her the id 50.

| at south | the contract wants |
|---|---|
| nobody has used the placeholder | that 50 is not sent (promise 1) |
| a clerk has entered an exam under it | that 50 is sent (promise 3) |

North sees the same in both cases. For it to tell them apart, south must say that it has such a row, which no mapping selects either. So one of the two lines must give way, and we keep promise 3.

## A delete that is older than the row's arrival

The office deletes a student offline. A new mapping then brings her to south, where she gets a card. In the order of stamps she never came, so the card is held, and not the delete.
To hold the delete, south must go on showing her. After a lost disk north would have to send a row that no mapping ever selected, or south would have to log her. That is a mechanism of its own, for a case in which nothing is lost. It stays open.
