package interisland.replication.feed.state;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import interisland.replication.feed.wire.SignedHeartbeat;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How far a long zone list has been taken. Each pass goes through the zones' numbers in slices. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class Intake {
  public enum Pass {
    /** Works out the list's root, and changes nothing else. */
    CHECK,
    WITHDRAW,
    ENTER
  }

  public Pass pass = Pass.CHECK;

  /** The zone number at which the next slice starts. */
  public long from;

  public long arrivedAt;

  /** While the list is checked: its buckets and its size, with the slices so far. */
  public SortedMap<Long, byte[]> buckets = new TreeMap<>();

  public long size;

  /** The heartbeat with its root, once it has been checked. */
  public @Nullable SignedHeartbeat beat;
}
