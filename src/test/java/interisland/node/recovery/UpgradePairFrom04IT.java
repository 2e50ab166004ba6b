package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradePairFrom04IT extends UpgradePairIT {
  UpgradePairFrom04IT() {
    super(Release.FORMAT_4);
  }
}
