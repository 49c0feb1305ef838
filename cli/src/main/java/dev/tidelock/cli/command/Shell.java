package dev.tidelock.cli.command;

/** Writes words so that a POSIX shell reads them back unchanged. */
final class Shell {
    private Shell() {}

    static String quote(String word) {
        return word.matches("[A-Za-z0-9_./:,=@+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
