-- Configures a chain of nodes p0, p1, ..., each in a group of its own. The table "chain" lists them.
-- The channel "exams" has been made already, from symmetricds.properties.

INSERT INTO sym_node_group (node_group_id) SELECT node FROM chain;
INSERT INTO sym_node (node_id, node_group_id, external_id, sync_enabled, sync_url, symmetric_version)
    SELECT node, node, node, 1, url, '3.15.22' FROM chain;
INSERT INTO sym_node_security (node_id, node_password, registration_time, initial_load_time, initial_load_end_time)
    SELECT node, 'benchmark', now(), now(), now() FROM chain;
INSERT INTO sym_node_identity SELECT node FROM chain WHERE here;

INSERT INTO sym_trigger (trigger_id, source_table_name, channel_id, sync_on_incoming_batch, create_time, last_update_time)
    VALUES ('exam', 'exam', 'exams', 1, now(), now());

CREATE VIEW hop AS SELECT a.node AS source, b.node AS target, a.grade AS source_grade, b.grade AS target_grade
    FROM chain a JOIN chain b ON b.place = a.place + 1;
INSERT INTO sym_node_group_link (source_node_group_id, target_node_group_id, data_event_action, sync_config_enabled)
    SELECT source, target, data_event_action, 0 FROM hop, sym_channel WHERE channel_id = 'exams';
INSERT INTO sym_router (router_id, source_node_group_id, target_node_group_id, create_time, last_update_time)
    SELECT source, source, target, now(), now() FROM hop;
INSERT INTO sym_trigger_router (trigger_id, router_id, create_time, last_update_time)
    SELECT 'exam', source, now(), now() FROM hop;

INSERT INTO sym_transform_table (transform_id, source_node_group_id, target_node_group_id, transform_point,
        source_table_name, target_table_name, delete_action)
    SELECT source, source, target, 'EXTRACT', 'exam', 'exam', 'DEL_ROW' FROM hop;
INSERT INTO sym_transform_column (transform_id, source_column_name, target_column_name, pk)
    SELECT source, c.* FROM hop,
        LATERAL (VALUES ('id', 'id', 1), ('student', 'student', 0), ('course', 'course', 0), (source_grade, target_grade, 0)) c;
