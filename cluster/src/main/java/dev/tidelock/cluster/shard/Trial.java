package dev.tidelock.cluster.shard;

/** Trial only: the rule in force changes every three seconds. */
final class Trial {
    private static final String RULES = System.getProperty("trial", "");
    private static final String[] EACH = RULES.split(",");

    private Trial() {}

    static boolean on(char rule) {
        return !RULES.isEmpty() && EACH[(int) (System.currentTimeMillis() / 3000 % EACH.length)].indexOf(rule) >= 0;
    }
}
