-- Every commit updates the one row of state, and no old version of it is pruned while any session of the database
-- holds an older snapshot. Through this index a statement finds the newest version without passing the others.
-- CREATE INDEX IF NOT EXISTS would wait for a lock at every start.
DO $$
BEGIN
    IF to_regclass('{schema}.state_by_generation') IS NULL THEN
        CREATE INDEX state_by_generation ON {schema}.state (generation);
    END IF;
END
$$;
