-- Applications insert items here, in their own transactions. from_postgres.py numbers, puts and deletes them.
CREATE TABLE IF NOT EXISTS outbox (id bigserial PRIMARY KEY, item json NOT NULL, seq bigint UNIQUE, refused text);

-- The outbox's rows all go to one port: that of the first from_postgres.py to run.
CREATE TABLE IF NOT EXISTS outbox_port (port text NOT NULL, sole boolean PRIMARY KEY DEFAULT true CHECK (sole));

-- to_postgres.py inserts here.
CREATE TABLE IF NOT EXISTS inbox (id bigserial PRIMARY KEY, item json NOT NULL);

-- Items that the inbox cannot hold, since they are not JSON.
CREATE TABLE IF NOT EXISTS unfit (port text NOT NULL, seq bigint NOT NULL, item bytea NOT NULL);

-- For each port, the last seq that was given to a row of the outbox, or saved in the inbox.
CREATE TABLE IF NOT EXISTS bridge (port text PRIMARY KEY, seq bigint NOT NULL DEFAULT 0);
