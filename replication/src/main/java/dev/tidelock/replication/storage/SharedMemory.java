package dev.tidelock.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file for each group, in a folder of the user's own on a file system that lives in memory. */
final class SharedMemory implements MachineMemory {
    private static final Logger LOG = LoggerFactory.getLogger(SharedMemory.class);
    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rwx------");

    private final Path folder;
    private final UserPrincipal user;
    private final String prefix;

    SharedMemory(Path mount, Path groups) throws IOException {
        // The process's own folder there belongs to its user, who may have no name.
        user = Files.getOwner(Path.of("/proc/self/task"));
        folder = mount.resolve("tidelock-" + user.getName());
        prefix = Hashing.sha256().hashString(groups.toAbsolutePath().normalize().toString(), UTF_8) + "-";
    }

    static MachineMemory open(Path mount, Path groups) {
        try {
            return Files.getFileStore(mount).type().equals("tmpfs") ? new SharedMemory(mount, groups) : NONE;
        } catch (IOException | UnsupportedOperationException e) {
            LOG.debug("Cannot use {}: {}", mount, e.toString());
            return NONE;
        }
    }

    @Override
    public byte[] recall(String groupId) throws IOException {
        try {
            return Files.readAllBytes(file(groupId));
        } catch (NoSuchFileException _) {
            return new byte[0];
        }
    }

    @Override
    public void keep(String groupId, byte[] bytes) throws IOException {
        if (!Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
            try {
                Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
            } catch (FileAlreadyExistsException _) {
                // Another server of this user was quicker.
            }
        }
        Files.write(file(groupId), bytes);
    }

    @Override
    public void forget(String groupId) throws IOException {
        try {
            // Nothing is ever kept in another user's folder, and that must not keep a copy bound.
            if (isOwn(attributes())) {
                Files.delete(folder.resolve(prefix + groupId));
            }
        } catch (NoSuchFileException _) {
            // It has been forgotten already.
        }
    }

    /** The mount is open to all users, and a cleaner may remove the folder at any time. */
    private Path file(String groupId) throws IOException {
        PosixFileAttributes found = attributes();
        if (!isOwn(found) || !found.permissions().equals(PRIVATE)) {
            throw new IOException(folder + " is not a folder of " + user.getName() + "'s alone");
        }
        return folder.resolve(prefix + groupId);
    }

    private PosixFileAttributes attributes() throws IOException {
        return Files.readAttributes(folder, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    }

    private boolean isOwn(PosixFileAttributes found) {
        return found.isDirectory() && found.owner().equals(user);
    }
}
