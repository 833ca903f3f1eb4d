# A replaced peer refused its new tokens

**Found by.** The test run of an operator's year.

**Symptom.** An old copy of `secrets/` was put back, and then the newest. The peer refused the tokens in its own folder until it was restarted. So it did if the new token came before the roster.

**Cause.** The cure for [old tokens that came back](a-new-certificate-brought-the-old-tokens-back.md) withdrew whichever tokens were in force when the peer heard that it was replaced. Those need not be the replaced key's.

**Fix.** `TokenKeys` remembers which token was first seen with which key, and refuses those of a replaced key. A time limit on the withdrawal was the other option, and would have let an old token in after a slow copy.

**Wrong turn.** At first a key had only its first token. The test run of that change showed that one which was changed by hand then worked again in the middle of the copy. Later tokens now count too, if they were read before the roster's time.
That compares two clocks: a peer whose clock is behind, and that gets its new token before the roster, refuses it until it is restarted.

**Test.** `ReplacedTokensTest`.
