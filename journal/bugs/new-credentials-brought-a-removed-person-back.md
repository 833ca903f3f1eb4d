# New credentials brought a removed person back

**Found by** two testers who had not written the code. After `revoke --replace` and the copy that it asks for, a removed token worked again, later ones did not, and `user` failed in both folders.

**Cause.** A first bundle copied `people.json` and left the original, with its mark, in the folder that is copied later.

**Fix.** People have one home. The file moves, and `revoke --replace` deletes one that an earlier release has left. The mark counts only beside the authority. `user remove` also notes the token outside `secrets/`, so no copy of those brings it back.

**Test.** `UserCommandTest.newCredentialsLeaveABundlesPeopleAsTheyAre` and `aCopyOfTheSecretsBringsNobodyBack`.

**Cost.** A tester found that a peer which is started here again, after a first bundle was made while it stood still, has no people until the file is moved back. Giving them back by itself would let in whoever had been removed in the bundle.
