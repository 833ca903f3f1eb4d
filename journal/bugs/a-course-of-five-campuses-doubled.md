# A course of five campuses doubled at its new code

**Found by** a study of what the judges leave out.

**How it showed.** Five campuses had entered a course, and an office recoded it. Every peer had it under both codes.

**Cause.** Only four entries travel along a mapping, and the code was for those.

**Fix.** The last of the four names the others, and the code is for all that are named. See [the design](../what-an-author-saw.md).

**Test.** `4-a-course-of-five-campuses-gets-its-new-code`
