# Several tenants together can take all of a broker's time (open)

**How it showed.** By reading. Each tenant may have a quarter of the time for loading filters and a quarter for matching, however many
tenants there are.

**Cause.** The shares are fixed, and nothing limits their sum.

**Fix.** None has been tried. The shares would have to shrink with the number of busy tenants, without shedding honest ones from a broker
that is merely overloaded. Each turn is still bounded, so the harm is delay.

**Test.** `SeveralTenants.CanStillTakeAllOfABrokersTimeTogether`, which is expected to fail.

**Cost.** None.
