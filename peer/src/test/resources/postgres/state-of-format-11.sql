-- Takes the state of format 12 back to that of format 11.
DROP TABLE crosswalk.inbox, crosswalk.set_aside;
ALTER TABLE crosswalk.state DROP in_parts, DROP truncated, DROP key_versions;
ALTER TABLE crosswalk.outbox DROP source;
