package interisland.replication.feed.model;

import interisland.dns.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the feeds' events and questions to the subjects above them. The state loop owns it. */
public final class FeedEvents implements FetchedNames {
  private final List<Consumer<FeedEvent>> listeners = new ArrayList<>();
  private @Nullable FetchedNames names;

  /** Listeners hear each event in the order in which they were added. */
  public void listen(Consumer<FeedEvent> listener) {
    listeners.add(listener);
  }

  public <E extends FeedEvent> void listen(Class<E> kind, Consumer<E> listener) {
    listen(
        event -> {
          if (kind.isInstance(event)) {
            listener.accept(kind.cast(event));
          }
        });
  }

  public void tell(FeedEvent event) {
    listeners.forEach(listener -> listener.accept(event));
  }

  public void zoneChanged(Name apex) {
    tell(new FeedEvent.ZoneChanged(apex));
  }

  public void answerWith(FetchedNames fetched) {
    names = fetched;
  }

  @Override
  public boolean isSuspect(String origin, Name apex) {
    return names != null && names.isSuspect(origin, apex);
  }

  @Override
  public boolean servesNames(String island, Name apex) {
    return names != null && names.servesNames(island, apex);
  }
}
