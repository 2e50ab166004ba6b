package interisland.node.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code backup} says when a mock gateway loses its replies, or is superseded meanwhile. */
class VoidBackupsIT {
  private static byte[] backup = new byte[0];

  private final HttpServer gateway =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final AtomicInteger lostReplies = new AtomicInteger();
  private final AtomicInteger downloads = new AtomicInteger();
  private final AtomicInteger abandoned = new AtomicInteger();
  private volatile boolean cutShort;
  private final Path file;
  private final Path token;

  VoidBackupsIT(@TempDir Path folder) throws IOException {
    file = folder.resolve("earth.backup");
    token = Files.writeString(folder.resolve("token"), "secret");
    gateway.createContext("/", this::reply);
    gateway.start();
  }

  @BeforeAll
  static void takeBackup() throws Exception {
    try (Drill drill = Drill.alone("void-backups", 1)) {
      drill.lab().command("backup", drill.file("earth.backup")).ok();
      backup = Files.readAllBytes(drill.file("earth.backup"));
    }
  }

  @AfterEach
  void stop() {
    gateway.stop(0);
  }

  @Test
  void theLastCallIsRepeatedIfItsReplyIsLost() throws Exception {
    lostReplies.set(1);

    assertThat(
            Shell.interisland("backup", file, "--supersede", server(), "--token-file", token).ok())
        .contains("All earlier backups are void");
  }

  @Test
  void ifNoReplyComesTheEarlierBackupsAreNotCalledSound() throws Exception {
    lostReplies.set(1000);

    assertThat(
            Shell.interisland("backup", file, "--supersede", server(), "--token-file", token).err())
        .contains("Earlier backups may be void");
  }

  @Test
  void aBackupThatIsMadeVoidOnItsWayIsNotSaved() throws Exception {
    assertThat(Shell.interisland("backup", file, server(), "--token-file", token).err())
        .contains("made this backup void");
    assertThat(file).doesNotExist();
  }

  @Test
  void aSupersedeWhoseBackupFailsTakesItsCeilingsBack() throws Exception {
    cutShort = true;

    var _ = Shell.interisland("backup", file, "--supersede", server(), "--token-file", token);

    assertThat(file).doesNotExist();
    assertThat(abandoned).hasValue(1);
  }

  private String server() {
    return "--server=http://127.0.0.1:" + gateway.getAddress().getPort();
  }

  private void reply(HttpExchange call) throws IOException {
    try (call) {
      var _ = call.getRequestBody().readAllBytes();
      String path = call.getRequestURI().getPath();
      if (path.equals(CeilingRoutes.SUPERSEDED) && lostReplies.getAndDecrement() > 0) {
        return;
      }
      byte[] body =
          "{\"round\": 1, \"last\": %d, \"settled\": %1$d}"
              .formatted(downloads.get())
              .getBytes(UTF_8);
      if (path.equals(RecoveryRoutes.BACKUP)) {
        downloads.incrementAndGet();
        body = cutShort ? Arrays.copyOf(backup, 100) : backup;
      } else if (path.equals(CeilingRoutes.ABANDON)) {
        abandoned.incrementAndGet();
      }
      call.sendResponseHeaders(200, body.length);
      call.getResponseBody().write(body);
    }
  }
}
