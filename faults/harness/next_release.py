"""Builds a release that exists only for tests: this checkout's, with a next level of formats.

It follows "Levels of formats" in docs/architecture.md. From its start it adds fields to hellos, heartbeats and surveys.
Once the catalog names its level, it writes records, snapshots and catalog entries, and sends frames, that this
checkout cannot read.
"""

import os
import re
import subprocess
from pathlib import Path

from harness.cluster import require

SUFFIX = "-next"
NEW_RECORD = "Applied a record of the next level"

_JARS = "cli/target/lib/*"
_ON = "dev.tidelock.model.Release.nextLevelIsOn"
_NEW_FIELD = r"\1 { public int getAddedLater() { return 1; } }"
_INVERTED_RECORDS = f"""
    private boolean told;

    private static byte[] invert(byte[] record) {{
        byte[] inverted = new byte[record.length];
        for (int at = 0; at < record.length; at++) {{
            inverted[at] = (byte) ~record[at];
        }}
        return inverted;
    }}

    private void applyInverted(ByteBuffer record) {{
        if (!told) {{
            told = true;
            System.err.println("{NEW_RECORD}");
        }}
        applyEngineRecord(ByteBuffer.wrap(invert(ByteString.copyFrom(record).toByteArray())));
    }}
"""

# By class, patterns that occur once, and what replaces them.
_EDITS = {
    "model/Release": {
        r"VERSION = read\(\);": f'VERSION = read() + "{SUFFIX}"; public static volatile boolean nextLevelIsOn;',
        r"int newestLevel\(\) \{\s*return": r"\g<0> 1 +",
    },
    "net/tcp/NettyTransport": {r"levels, ByteString.EMPTY": 'levels, ByteString.copyFromUtf8("added later")'},
    "cluster/control/term/Roster": {r"(record Beat\([^)]*\)) \{\}": _NEW_FIELD},
    "cluster/shard/query/Queries": {r"(record Survey\([^)]*\)) \{\}": _NEW_FIELD},
    "cluster/catalog/Catalog": {r"format > FORMAT": r"\g<0> + 1"},
    "cluster/catalog/Edit": {r"Catalog.formatAt\(level\(\)\)": rf"\g<0> + ({_ON} ? 1 : 0)"},
    "cluster/shard/copy/Frames": {
        r"transport.onMessage\(": r"transport.onMessage(31, this::receive); \g<0>",
        r"Channels.FRAMES(?=,\s*Unsafe)": rf"{_ON} ? 31 : \g<0>",
    },
    "cluster/shard/state/ShardMachine": {
        r"private ShardState current\(": _INVERTED_RECORDS + r"\g<0>",
        r"return record;": f"return {_ON} ? invert(record) : record;",
        r"case ENGINE_RECORD": r"case ~ENGINE_RECORD -> applyInverted(record); \g<0>",
    },
    "cluster/shard/state/ShardFormat": {
        r"typed \? SNAPSHOT_FORMAT": rf"\g<0> + ({_ON} ? 1 : 0)",
        r"format > SNAPSHOT_FORMAT": r"\g<0> + 1",
    },
}


def build(folder: Path, hasty: bool = False) -> dict[str, str]:
    """Gives the environment in which bin/tidelock runs it. A hasty one uses its formats without waiting."""
    due = "true" if hasty else "view.get().level() == Release.newestLevel()"
    switch = {"cluster/control/level/LevelGuard": {r"view.onChange\(": rf"view.onChange(() -> {_ON} = {due}); \g<0>"}}
    folder.mkdir()
    for name, edits in (_EDITS | switch).items():
        source = Path(name.partition("/")[0], "src/main/java/dev/tidelock", name + ".java")
        text = source.read_text()
        for pattern, replacement in edits.items():
            text, count = re.subn(pattern, replacement, text)
            require(count == 1, f"{source} has {pattern} {count} times")
        (folder / source.name).write_text(text)
    javac = 'source bin/jdk.sh; require_jdk; "$JAVA_HOME/bin/javac" -proc:none -nowarn "$@"'
    subprocess.run(["bash", "-c", javac, "javac", "-cp", _JARS, "-d", folder, *folder.glob("*.java")], check=True)
    return {"TIDELOCK_CLASSPATH": f"{folder}:{os.path.abspath(_JARS)}"}
