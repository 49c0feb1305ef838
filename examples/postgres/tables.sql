-- Applications insert items here, in their own transactions. from_postgres.py numbers, puts and deletes them.
CREATE TABLE outbox (id bigserial PRIMARY KEY, item json NOT NULL, seq bigint UNIQUE, refused text);

-- to_postgres.py inserts here.
CREATE TABLE inbox (id bigserial PRIMARY KEY, item json NOT NULL);

-- For each port, the last seq that was given to a row of the outbox, or saved in the inbox.
CREATE TABLE bridge (port text PRIMARY KEY, seq bigint NOT NULL DEFAULT 0);
