package dev.tidelock.cluster.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Revokes a token at every server, for good.
 *
 * @param jti the token's id, named as its claim is, since {@code id} is the call's own
 * @param ahead of a catalog that is down, or is about to go back: the servers in reach refuse the token, and tell the catalog when they can
 */
public record Revoke(
        String jti,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ahead) {
    public static final Pattern ID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    public Revoke {
        jti = String.valueOf(jti).toLowerCase(Locale.ROOT);
        // It is not quoted, since it may be a whole token.
        checkArgument(
                ID.matcher(jti).matches(),
                "give a token's id, as `credentials token --json` prints it: its claim 'jti'");
    }

    public Revoke(String jti) {
        this(jti, false);
    }

    /**
     * What became of it.
     *
     * @param refusing the servers that refuse the token now
     * @param unreached those that will once they hear from the catalog
     */
    public record Reply(String jti, List<String> refusing, List<String> unreached) {}
}
