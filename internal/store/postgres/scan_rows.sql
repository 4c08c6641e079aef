-- Returns the rows of scan_key from first_subkey on. If a limit ends the scan, a last row has a NULL value, and
-- generation 0 if the limit was skip_limit, the number of subkeys without a visible row that the scan may pass.
-- It descends the index twice for each subkey, so its cost does not grow with a key's history.
CREATE OR REPLACE FUNCTION {schema}.scan_rows(scan_key bytea, scan_generation bigint, prefix bytea, first_subkey bytea, row_limit bigint, skip_limit bigint, byte_limit bigint)
RETURNS TABLE (row_subkey bytea, row_value bytea, row_generation bigint) LANGUAGE plpgsql STABLE AS $$
DECLARE
    last_index int := length(prefix) - 1;
    prefix_end bytea;
BEGIN
    -- Without prefix_end, a scan passes the index entries of all collected rows that follow the prefix, until they are vacuumed.
    WHILE last_index >= 0 AND prefix_end IS NULL LOOP
        IF get_byte(prefix, last_index) < 255 THEN
            prefix_end := set_byte(substr(prefix, 1, last_index + 1), last_index, get_byte(prefix, last_index) + 1);
        END IF;
        last_index := last_index - 1;
    END LOOP;
    LOOP
        IF prefix_end IS NULL THEN
            SELECT subkey INTO row_subkey FROM {schema}.versions WHERE key = scan_key AND subkey >= first_subkey ORDER BY subkey LIMIT 1;
        ELSE
            SELECT subkey INTO row_subkey FROM {schema}.versions WHERE key = scan_key AND subkey >= first_subkey AND subkey < prefix_end ORDER BY subkey LIMIT 1;
        END IF;
        EXIT WHEN NOT FOUND OR substr(row_subkey, 1, length(prefix)) <> prefix;
        first_subkey := row_subkey || '\x00'::bytea;
        SELECT value, generation INTO row_value, row_generation FROM {schema}.versions
        WHERE key = scan_key AND subkey = row_subkey AND generation <= scan_generation ORDER BY generation DESC LIMIT 1;
        IF row_value IS NULL THEN
            skip_limit := skip_limit - 1;
            CONTINUE WHEN skip_limit > 0 OR row_subkey = '';
            row_generation := 0;
        ELSIF row_limit <= 0 OR byte_limit <= 0 THEN
            row_value := NULL;
        END IF;
        RETURN NEXT;
        EXIT WHEN row_value IS NULL;
        row_limit := row_limit - 1;
        byte_limit := byte_limit - length(row_subkey) - length(row_value);
    END LOOP;
END
$$;
