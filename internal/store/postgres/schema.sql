-- One row: whose data this is, and the state that is committed with it.
CREATE TABLE {schema}.state (
    shard         bytea  NOT NULL, -- an encoded ShardIdentity
    history_id    bigint NOT NULL DEFAULT 0,
    generation    bigint NOT NULL DEFAULT 0,
    floor         bigint NOT NULL DEFAULT 0,
    control       bytea  NOT NULL DEFAULT '', -- an encoded StoreControl
    live_bytes    bigint NOT NULL DEFAULT 0,
    history_bytes bigint NOT NULL DEFAULT 0
);

-- Rows are never updated. A delete is a version whose value is NULL.
CREATE TABLE {schema}.versions (
    key         bytea   NOT NULL,
    subkey      bytea   NOT NULL,
    generation  bigint  NOT NULL,
    is_backfill boolean NOT NULL,
    value       bytea
);
CREATE UNIQUE INDEX versions_by_key ON {schema}.versions (key, subkey, generation DESC);
CREATE INDEX deletes_by_generation ON {schema}.versions (generation) WHERE value IS NULL;

-- One row for each superseded version, which can be removed once the floor reaches superseded_at.
CREATE TABLE {schema}.garbage (
    superseded_at bigint NOT NULL,
    key           bytea  NOT NULL,
    subkey        bytea  NOT NULL,
    generation    bigint NOT NULL,
    byte_count    bigint NOT NULL
);
CREATE INDEX garbage_by_generation ON {schema}.garbage (superseded_at);
