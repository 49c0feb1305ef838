"""The bridges' way to PostgreSQL. It relies on no setting of the database, and keeps no state in a session, which a
pooler may hand to others."""

import json
import re
from collections.abc import Iterator
from contextlib import contextmanager

import psycopg

SETTINGS = """
    SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
    -- The cluster forgets what the database has confirmed, so a commit must be on disk by then.
    SET LOCAL synchronous_commit = on;
    -- A copy that hangs in a transaction would otherwise keep its successor out.
    SET LOCAL idle_in_transaction_session_timeout = '5s'"""

connection = psycopg.connect(autocommit=True, client_encoding="UTF8", prepare_threshold=None)
execute = connection.execute
_encoding = connection.info.parameter_status("server_encoding")
# What `convert_to` must name to give a text as UTF-8. SQL_ASCII keeps bytes as they came, even those that are not.
AS_UTF8 = "SQL_ASCII" if _encoding == "SQL_ASCII" else "UTF8"


@contextmanager
def transaction() -> Iterator[None]:
    with connection.transaction():
        execute(SETTINGS)
        yield


def storable(text: str) -> str:
    """The same JSON, with escapes for the characters that the database's encoding may lack."""
    if _encoding in ("UTF8", "SQL_ASCII"):
        return text
    return re.sub(r"(\\.)|[^\0-\x7f]", lambda found: found[1] or json.dumps(found[0])[1:-1], text)
