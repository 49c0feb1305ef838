package dev.tidelock.server.http;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The web console. Only the files named here are served. */
final class ConsoleFiles {
    private static final List<String> PATHS = List.of(
            "/",
            "/activity.js",
            "/address.js",
            "/api.js",
            "/app.js",
            "/backlogs.js",
            "/cluster-view.js",
            "/connector-view.js",
            "/console.css",
            "/details.js",
            "/dom.js",
            "/graph.js",
            "/icon.svg",
            "/history.js",
            "/labels.js",
            "/layout.js",
            "/letters.js",
            "/load-view.js",
            "/log-pages.js",
            "/outage.js",
            "/painter.js",
            "/palette.js",
            "/panel.js",
            "/partitions.js",
            "/picture.js",
            "/shapes.js",
            "/step-log.js",
            "/trend.js",
            "/turns.js");

    private ConsoleFiles() {}

    static List<String> paths() {
        return PATHS;
    }

    static Reply read(String path) {
        String file = path.equals("/") ? "/index.html" : path;
        try {
            return Reply.bytes(
                    contentType(file),
                    Resources.toByteArray(Resources.getResource(ConsoleFiles.class, "/console" + file)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String contentType(String file) {
        return switch (file.substring(file.lastIndexOf('.') + 1)) {
            case "html" -> "text/html; charset=utf-8";
            case "css" -> "text/css; charset=utf-8";
            case "svg" -> "image/svg+xml";
            default -> "text/javascript; charset=utf-8";
        };
    }
}
