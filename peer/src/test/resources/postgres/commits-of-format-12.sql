-- One unsent and one held commit, as the releases with formats 12 and 13 stored them.
SELECT pg_logical_emit_message(true, own_mark::text, '') FROM crosswalk.state;

UPDATE guest SET number = 'G3' WHERE number = 'G2';
UPDATE guest SET number = 'G2' WHERE number = 'G1';
INSERT INTO crosswalk.outbox (id, row_count, commits) VALUES (gen_random_uuid(), 2, '[[
  {"table":"guest","key":{"number":"G2"},"before":{"number":"G2","name":"Bob"},"after":{"number":"G3","name":"Bob"}},
  {"table":"guest","key":{"number":"G1"},"before":{"number":"G1","name":"Ann"},"after":{"number":"G2","name":"Ann"}}]]');

UPDATE guest SET name = 'Eva', weight = 'NaN' WHERE number = 'G5';
INSERT INTO crosswalk.held (id, refused_by, reason, changes) VALUES (gen_random_uuid(), 'the peer', 'guest.weight cannot be NaN', '[[
  {"table":"guest","key":{"number":"G5"},"before":{"number":"G5","name":"Eve"},"after":{"number":"G5","name":"Eva","weight":"NaN"}}]]');

DELETE FROM crosswalk._guest;
INSERT INTO crosswalk._guest SELECT number, name, by_north, by_south, weight FROM guest;
