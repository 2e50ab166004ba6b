package interisland.dtn.link;

import interisland.dtn.link.routing.Topology;
import java.util.List;

/** What the parts of a {@link Link} need of it. Only its loop may call. */
interface LinkContext {
  /** The topology in use, whose plan leaves out the links that have failed. */
  Topology topology();

  boolean isLeading();

  Neighbour neighbour(String name);

  /** The names of the links to a party, if it has several. */
  List<String> linksTo(String party);

  /** Has the neighbour visited within so much real time. */
  void activate(Neighbour neighbour, long withinMs);
}
