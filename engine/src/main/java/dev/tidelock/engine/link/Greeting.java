package dev.tidelock.engine.link;

import dev.tidelock.engine.proto.Messages;

/**
 * What a new leader says in its first frame, before it has a session. The neighbour begins the session on that frame and answers, which saves
 * a round trip. The frame may be lost unnoticed, so the leader greets again once the session is up.
 */
public final class Greeting {
    /** Earlier releases cannot read a takeover's notice. */
    public static final int LEVEL = 4;

    private Greeting() {}

    /** Only messages that stand by themselves, and that may come twice. */
    static boolean mayHave(Messages.Message message) {
        return switch (message.getBodyCase()) {
            case STANDING, TIME -> true;
            case NOTICE ->
                switch (message.getNotice().getKind()) {
                    case QUESTION, RECOVERY, TAKEOVER -> true;
                    default -> false;
                };
            default -> false;
        };
    }
}
