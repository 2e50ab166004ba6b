package interisland.tools.lab;

import static java.net.InetAddress.ofLiteral;

import interisland.tools.emulator.EmulatorConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps other tests from taking a lab's {@link Ports} while its emulator is stopped, by holding the
 * first port of each block.
 */
final class HeldBlocks implements AutoCloseable {
  private final List<ServerSocket> held = new ArrayList<>();

  void hold(Path labFolder) throws IOException {
    Path config = labFolder.resolve("emulator/emulator.toml");
    for (InetSocketAddress second : EmulatorConfig.read(config).reserved()) {
      // A lab that is looking for a free block has that port for a moment.
      RunningLab.eventually(
          () -> held.add(new ServerSocket(second.getPort() - 1, 1, ofLiteral("127.0.0.1"))));
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket socket : held) {
      socket.close();
    }
  }
}
