package interisland;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** For tests of what a port does with its connections. */
public final class Sockets {
  private Sockets() {}

  /** Discards what has come, and says whether the other end has yet to close. */
  public static boolean staysOpen(Socket socket) {
    try {
      socket.setSoTimeout(1);
      var _ = socket.getInputStream().readAllBytes();
      return false;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }
}
