-- PostgreSQL refuses to update or delete in a published table without a replica identity, and a publication
-- FOR ALL TABLES includes these tables.
DO $$
BEGIN
    IF (SELECT relreplident FROM pg_class WHERE oid = '{schema}.state'::regclass) = 'd' THEN
        ALTER TABLE {schema}.state REPLICA IDENTITY FULL;
        ALTER TABLE {schema}.versions REPLICA IDENTITY USING INDEX versions_by_key;
        ALTER TABLE {schema}.garbage REPLICA IDENTITY FULL;
    END IF;
END
$$;
