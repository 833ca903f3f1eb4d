-- Gives an attached database the state that the release with format 13 kept.
ALTER TABLE crosswalk.state DROP IF EXISTS seen;
UPDATE crosswalk.state SET key_versions = ARRAY(
  WITH shared AS (SELECT prrelid, r.oid, p.xmin FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = 'crosswalk')
  SELECT concat_ws(' ', prrelid, attnum, a.xmin) FROM shared JOIN pg_attribute a ON attrelid = prrelid AND attnum > 0
  UNION ALL SELECT concat_ws(' ', 'table', prrelid, oid, xmin, ARRAY(SELECT (inhrelid, i.xmin::text, pg_relation_filenode(inhrelid))
    FROM pg_partition_tree(prrelid) JOIN pg_inherits i ON inhrelid = relid ORDER BY inhrelid)) FROM shared);
