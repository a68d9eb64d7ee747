# `weir recover --site` retired a site that its peers still heard

**How it showed.** Only the operator's machine could not reach the site. The command retired its running brokers.

**Cause.** It went by its own connections alone.

**Fix.** Each broker reports the sites that it hears, and the command refuses if any hears this one.

**Test.** `GivingUpASite.IsRefusedWhileABrokerHearsItThoughTheOperatorCannot`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
