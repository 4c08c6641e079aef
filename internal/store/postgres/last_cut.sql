-- An encoded CutIdentity, or NULL. ADD COLUMN IF NOT EXISTS would wait for an exclusive lock at every start.
DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '{schema}.state'::regclass AND attname = 'last_cut') THEN
        ALTER TABLE {schema}.state ADD COLUMN last_cut bytea;
    END IF;
END
$$;
