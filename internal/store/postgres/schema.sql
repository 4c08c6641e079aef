-- One row: whose data this is, and the state that is committed with it.
CREATE TABLE state (
    shard         bytea  NOT NULL, -- an encoded ShardIdentity
    history_id    bigint NOT NULL DEFAULT 0,
    generation    bigint NOT NULL DEFAULT 0,
    floor         bigint NOT NULL DEFAULT 0,
    control       bytea  NOT NULL DEFAULT '', -- an encoded StoreControl
    live_bytes    bigint NOT NULL DEFAULT 0,
    history_bytes bigint NOT NULL DEFAULT 0
);

-- Rows are never updated. A delete is a version whose value is NULL.
CREATE TABLE versions (
    key         bytea   NOT NULL,
    subkey      bytea   NOT NULL,
    generation  bigint  NOT NULL,
    is_backfill boolean NOT NULL,
    value       bytea
);
CREATE UNIQUE INDEX versions_by_key ON versions (key, subkey, generation DESC);
CREATE INDEX deletes_by_generation ON versions (generation) WHERE value IS NULL;

-- One row for each superseded version, which can be removed once the floor reaches superseded_at.
CREATE TABLE garbage (
    superseded_at bigint NOT NULL,
    key           bytea  NOT NULL,
    subkey        bytea  NOT NULL,
    generation    bigint NOT NULL,
    byte_count    bigint NOT NULL
);
CREATE INDEX garbage_by_generation ON garbage (superseded_at);

-- Returns the rows of scan_key from first_subkey on. If a limit ends the scan, a last row has a NULL value.
-- It descends the index twice for each subkey, so its cost does not grow with a key's history.
CREATE FUNCTION scan_rows(scan_key bytea, scan_generation bigint, prefix bytea, first_subkey bytea, row_limit bigint, byte_limit bigint)
RETURNS TABLE (row_subkey bytea, row_value bytea, row_generation bigint) LANGUAGE plpgsql STABLE AS $$
BEGIN
    LOOP
        SELECT subkey INTO row_subkey FROM versions WHERE key = scan_key AND subkey >= first_subkey ORDER BY subkey LIMIT 1;
        EXIT WHEN NOT FOUND OR substr(row_subkey, 1, length(prefix)) <> prefix;
        first_subkey := row_subkey || '\x00'::bytea;
        SELECT value, generation INTO row_value, row_generation FROM versions
        WHERE key = scan_key AND subkey = row_subkey AND generation <= scan_generation ORDER BY generation DESC LIMIT 1;
        CONTINUE WHEN row_value IS NULL;
        IF row_limit <= 0 OR byte_limit <= 0 THEN
            row_value := NULL;
        END IF;
        RETURN NEXT;
        EXIT WHEN row_value IS NULL;
        row_limit := row_limit - 1;
        byte_limit := byte_limit - length(row_subkey) - length(row_value);
    END LOOP;
END
$$;
