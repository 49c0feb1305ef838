package dev.tidelock.net;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/**
 * The certificate that a server shows on all its ports. Each handshake asks for it anew, so {@link #renew} needs no new listener
 * and leaves open connections alone. Any thread may call it.
 */
public final class RenewableIdentity extends X509ExtendedKeyManager {
    /** An alias is an index. A handshake asks for the chain and the key in two calls, and a renewal may come between them. */
    private final List<TlsIdentity> identities = new CopyOnWriteArrayList<>();

    public RenewableIdentity(TlsIdentity first) {
        identities.add(first);
    }

    public TlsIdentity current() {
        return identities.getLast();
    }

    public void renew(TlsIdentity next) {
        identities.add(next);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return identities.get(Integer.parseInt(alias)).chain().toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return identities.get(Integer.parseInt(alias)).key();
    }

    @Override
    public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return alias();
    }

    @Override
    public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return alias();
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return alias();
    }

    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return alias();
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[] {alias()};
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return new String[] {alias()};
    }

    private String alias() {
        return Integer.toString(identities.size() - 1);
    }
}
