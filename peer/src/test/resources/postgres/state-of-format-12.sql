-- Takes the state of format 13 back to that of format 12.
DROP TABLE crosswalk.deleted;
ALTER TABLE crosswalk.set_aside DROP names;
ALTER TABLE crosswalk.state DROP heard;
UPDATE crosswalk.state SET key_versions = ARRAY(SELECT concat_ws(' ', conrelid, attnum, a.xmin)
  FROM pg_constraint JOIN pg_attribute a ON attrelid = conrelid AND attnum = ANY (conkey)
  WHERE contype = 'p' AND conrelid IN (SELECT prrelid FROM pg_publication_rel));
