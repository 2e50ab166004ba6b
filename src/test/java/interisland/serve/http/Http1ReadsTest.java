package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.junit.jupiter.api.Test;

class Http1ReadsTest {
  /** Runs each task at once, like another thread that wins every race. */
  private static final class Overtaking extends QueuedThreadPool {
    boolean overtakes;
    int running;

    @Override
    public boolean tryExecute(Runnable task) {
      execute(task);
      return true;
    }

    @Override
    public void execute(Runnable task) {
      if (overtakes) {
        running++;
        task.run();
        running--;
      } else {
        super.execute(task);
      }
    }
  }

  @Test
  void theRefusalOfUnfinishedHeadersStartsNoReadBesideTheFirst() throws Exception {
    Overtaking threads = new Overtaking();
    Server server = new Server(threads);
    Http1 http1 = new Http1(new HttpConfiguration());
    LocalConnector connector = new LocalConnector(server, http1);
    List<Boolean> besideTheFirst = new ArrayList<>();
    ByteArrayEndPoint socket =
        new ByteArrayEndPoint() {
          @Override
          public int fill(ByteBuffer buffer) throws IOException {
            besideTheFirst.add(threads.running > 0);
            return super.fill(buffer);
          }
        };
    socket.addInput("GET / HTTP/1.1\r\nX: a");
    socket.addInputEOF();
    server.start();
    try {
      HttpConnection connection = (HttpConnection) http1.newConnection(connector, socket);
      socket.setConnection(connection);
      threads.overtakes = true;
      connection.onFillable();
    } finally {
      threads.overtakes = false;
      server.stop();
    }
    assertThat(besideTheFirst).containsOnly(false);
    assertThat(socket.isOpen()).isFalse();
  }
}
