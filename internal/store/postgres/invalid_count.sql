-- The number of rows whose newest version is a mark. A schema that lacks the column has never held one.
DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = '{schema}.state'::regclass AND attname = 'invalid_count') THEN
        ALTER TABLE {schema}.state ADD COLUMN invalid_count bigint NOT NULL DEFAULT 0;
    END IF;
END
$$;
