package dev.tidelock.cluster;

/** A change that did nothing, since it did not name the present version of its subject. */
public final class StaleVersionException extends ClusterException {
    private static final long serialVersionUID = 1L;

    private final String present;

    public StaleVersionException(String subject, String given, String present) {
        super(
                Kind.REFUSED,
                (given.isEmpty()
                                ? "a change to " + subject + " must name the version that it is meant for, as commands"
                                        + " and libraries do from release 0.4.0 on"
                                : subject
                                        + " is not at the version that this call names: another call has come between")
                        + ". To change it as it is now, send \"ifVersion\": \"" + present + "\"");
        this.present = present;
    }

    public String present() {
        return present;
    }
}
