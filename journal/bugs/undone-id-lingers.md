# An undone id went on giving its student's name

- **Found by** `one-database`.
- **How it showed.** The host kept the undone name.
- **Cause.** The own row under the undone id lingered for its children.
- **Fix.** Only another peer's row lingers.
- **Test.** `an-undone-id-takes-its-name-back-from-the-host`
