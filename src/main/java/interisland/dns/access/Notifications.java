package interisland.dns.access;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import java.net.InetAddress;
import java.util.Optional;

/** Takes the NOTIFYs of zones that follow a primary. Any thread may call. */
public interface Notifications {
  /** For an island that follows no primary. */
  Notifications NONE =
      new Notifications() {
        @Override
        public Optional<TsigKey> key(Name apex) {
          return Optional.empty();
        }

        @Override
        public void take(Name apex, InetAddress sender) {
          throw new Refusal(Refusal.Reason.NOT_FOUND, apex + " follows no primary here");
        }
      };

  /** The key that is shared with the zone's primary. */
  Optional<TsigKey> key(Name apex);

  /** Has the zone checked soon, or throws a refusal unless the sender is its primary. */
  void take(Name apex, InetAddress sender);
}
