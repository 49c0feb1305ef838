# A missing locale made two names one

**Found by** an independent model reviewer (`faults/exactly_once/locale_garbles_client_names.py`).

**How it showed.** With `LANG` naming a locale that is not installed, `--client kran-ö` and `kran-ü` were one client, and a put was lost.

**Cause.** The launcher looked only for the names `C` and `POSIX`. Java fell back to ASCII, and put U+FFFD for each other byte. Only values were checked for that.

**Fix.** The launcher asks `locale` what is in effect, and uses C.UTF-8 if that is ASCII or broken. Any text argument with U+FFFD is refused.

**Cost.** One more process at each start. A name that really has U+FFFD can be reached by HTTP or a library, but not by a command.

**Test.** `OfflineCommandsTest.theLauncherWorksThroughALinkAndKeepsNonAsciiArguments`.
