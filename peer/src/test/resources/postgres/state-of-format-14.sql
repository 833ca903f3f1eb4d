-- Gives an attached database the state that the releases with formats 14 and 15 kept.
DROP TABLE crosswalk.late;
ALTER TABLE crosswalk.orphaned DROP reason;
