package interisland.dtn.link.custody;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a sender has done since it last said. Custody keeps it, so that whoever runs the link next
 * carries on from there.
 *
 * @param ended flights of which every packet was confirmed or given up
 * @param released packets that the next custodian now answers for
 * @param astray multicast packets whose next custodian is no longer the way, or has no room, and
 *     which are to be sorted again
 * @param apart the node numbers of islands for which a custodian has no room. They get packets of
 *     their own from those that are astray.
 * @param silent the neighbours that are silent now, or null if that is no news
 * @param spent for each party whose contacts have a cap, and that has been sent more
 */
public record Progress(
    List<Flight> begun,
    List<Flight> ended,
    List<Release> released,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Release> astray,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> apart,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> silent,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Spending> spent) {
  public Progress(List<Flight> begun, List<Flight> ended, List<Release> released) {
    this(begun, ended, released, List.of(), List.of(), null, List.of());
  }

  /** The packets of a lane from one index up to, and not including, another. */
  public record Release(CustodyQueue lane, long from, long to) {}

  /** What still holds if the sender has been replaced. */
  public Progress ofDeposed() {
    return new Progress(List.of(), ended, released);
  }

  public boolean isEmpty() {
    return begun.isEmpty()
        && ended.isEmpty()
        && released.isEmpty()
        && astray.isEmpty()
        && spent.isEmpty()
        && silent == null;
  }
}
