package interisland.node.convert;

import interisland.base.store.Store;
import interisland.zone.ZoneEditor;

/** The state that becomes format 5. It begins as a copy of the old one. */
record Conversion(Store store, ZoneEditor zones) {}
