# A hold's advice deleted a grade

**Found by** a study of nested ids.

**How it showed.** A host that has graded a visitor holds the end of her visit. The hold said that it lifts when no row refers to her, and deleting the exam took it from her home too.

**Cause.** The hold is right for those mappings. The advice and the manual were not.

**Fix.** The advice says to keep the row. "End a visit" has mappings that keep a former visitor.

**Tests.** `1-a-former-visitor-keeps-the-hosts-grade`, which `TasksPageTest` compares with the page.
