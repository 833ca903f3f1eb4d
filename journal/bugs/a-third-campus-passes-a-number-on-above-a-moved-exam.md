# Open: a third campus passes a number on above a moved exam

**Found by** `one-database`.

**How it showed.** In a triangle one campus had moved another's exam. The third gave one student's number to the other in one transaction, and their two exams became one.

**Cause.** The moved exam's key names its student by her number's code, which at her home still means the other student for some hops.

**Fix.** None yet.

**Test.** The history `a-third-campus-passes-a-number-on-above-a-moved-exam` is a known gap.
