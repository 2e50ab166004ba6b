package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.serve.Standing;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The heap that calls under way may hold. Half is for calls with a token and half for the rest, so
 * that neither kind can shut the other out. Outsiders get only a part of the second half. Any
 * thread may use it.
 */
final class Budget {
  /**
   * An address without a token may hold this part of its half, and one call more. So may all
   * outsiders together, and each of them this part of that.
   */
  private static final int PARTS = 4;

  private final long half;
  private final Map<InetAddress, Long> byAddress = new HashMap<>();
  private long withToken;
  private long withoutToken;
  private long byOutsiders;

  /** The one call with a token that is not counted, so that the largest request always fits. */
  private @Nullable Share overdrawn;

  Budget(long bytes) {
    half = bytes / 2;
  }

  Share share(InetAddress client, Standing standing) {
    return new Share(client, standing);
  }

  /** What one call holds. */
  final class Share implements AutoCloseable {
    private final InetAddress client;
    private final Standing standing;
    private long held;

    private Share(InetAddress client, Standing standing) {
      this.client = client;
      this.standing = standing;
    }

    long held() {
      synchronized (Budget.this) {
        return held;
      }
    }

    /** Takes more, or with a negative number gives some back. */
    void add(long bytes) {
      synchronized (Budget.this) {
        if (standing == Standing.KEYED) {
          addWithToken(bytes);
        } else {
          addWithoutToken(bytes);
        }
        held += bytes;
      }
    }

    /** Takes memory that must not be refused. Later calls are refused in its place. */
    void insist(long bytes) {
      synchronized (Budget.this) {
        if (standing == Standing.KEYED) {
          withToken += overdrawn == this ? 0 : bytes;
          held += bytes;
        }
      }
    }

    /** The most that one reply may take, even that of the call which is not counted. */
    long largestReply() {
      return 2 * half;
    }

    /**
     * Refuses memory that the call can do without, unless it is free, and leaves the address room
     * for its next call. That may come before this one has given its share back.
     */
    void requireSpare(long bytes) {
      synchronized (Budget.this) {
        if (held + bytes > half / PARTS) {
          throw full("the calls of " + client.getHostAddress());
        }
        add(bytes);
        add(-bytes);
      }
    }

    /** Refuses a long wait in the last part of a half, which is for calls that end soon. */
    void requireRoomToWait() {
      synchronized (Budget.this) {
        if ((standing == Standing.KEYED ? withToken : withoutToken) > half - half / PARTS) {
          throw new Refusal(
              Refusal.Reason.TOO_MANY, "too many calls are under way; try without wait_s");
        }
      }
    }

    private void addWithToken(long bytes) {
      if (overdrawn == this) {
        return;
      }
      if (bytes <= 0 || withToken + bytes <= half) {
        withToken += bytes;
      } else if (overdrawn == null) {
        overdrawn = this;
        withToken -= held;
      } else {
        throw full("calls with a token");
      }
    }

    private void addWithoutToken(long bytes) {
      long address = byAddress.getOrDefault(client, 0L);
      boolean outsider = standing == Standing.OUTSIDER;
      if (bytes > 0 && address - held > half / (outsider ? PARTS * PARTS : PARTS)) {
        throw full("the calls of " + client.getHostAddress());
      }
      if (bytes > 0 && outsider && byOutsiders - held > half / PARTS) {
        throw full("calls from outside the lookup networks");
      }
      if (bytes > 0 && withoutToken + bytes > half) {
        throw full("calls without a token");
      }
      withoutToken += bytes;
      byOutsiders += outsider ? bytes : 0;
      byAddress.compute(client, (_, _) -> address + bytes == 0 ? null : address + bytes);
    }

    @Override
    public void close() {
      synchronized (Budget.this) {
        add(-held);
        if (overdrawn == this) {
          overdrawn = null;
        }
      }
    }
  }

  private static Refusal full(String whose) {
    return new Refusal(
        Refusal.Reason.TOO_MANY,
        whose + " hold all the memory that they may; try again, with fewer at once");
  }
}
