package dev.tidelock.cli;

import java.nio.file.Path;
import java.util.Map;

/** The checkout or release archive that this process was started from. */
public final class Installation {
    private Installation() {}

    public static Path home() {
        String home = System.getProperty("tidelock.home");
        if (home == null) {
            throw Failure.badInput("this command must be started by bin/tidelock, or with -Dtidelock.home=FOLDER");
        }
        return Path.of(home);
    }

    public static Path launcher() {
        return home().resolve("bin/tidelock");
    }

    /** Makes the launcher run this process's JDK and classes, without building. */
    public static void shareCodeWith(ProcessBuilder launch) {
        Map<String, String> environment = launch.environment();
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.put("TIDELOCK_CLASSPATH", System.getProperty("java.class.path"));
    }
}
