# A distrusted number moved exams

**Found by** a tester of privacy on real peers, and a judge of random schemas.

**How it showed.** A distrusted campus mistyped Ada's number as Bo's. Her home kept the number out, but her exam followed it, and replaced Bo's grade. Where the number was free, the typing error was held for good, with her home's regrades behind it. A distrusted change of an exam's student gave the exam to a student without a number.

**Cause.** The parent's claim had the number's taint, and was dropped. Its children had none: following a parent is no edit, and an exam may be typed under the new number by anybody.

**Fix.** `TrustedNames`: for a target that distrusts somebody, a match is read with each parent's last trusted number, in the parent and in its children, and with a child's last trusted reference. It costs such a match a look-up of each parent, and other targets nothing.

**Left.** A relay with natural keys that gets her from her home under the new number is not told that a correction gave it, and has no index to the former one. Beyond it all is as before. Listing every parent by its birth would help, but a change of trust would have to rebuild that index. A peer that has given the former number to another sends neither her nor her exams.

**Test.** `4-a-distrusted-number-moves-no-exam`, `4-a-distrusted-number-holds-no-regrade`, `4-a-distrusted-move-leaves-an-exam-with-its-student`. `4-a-distrusted-number-is-kept-out-beyond-a-relay` is a known gap.
