# Arithmetic on large constants stalls brokers

**How it showed.** One filter of 2,000 tests such as `x > 1e308*1*1...` held a broker for over a second, and its session was put in quarantine. No release had this.

**Cause.** [Keeping the digits](long-header-equals-a-literal-that-it-only-rounds-to.md) printed all 309 for every intermediate result.

**Fix.** A computed or hexadecimal constant keeps none. Its double is printed only when it ties with digits, and only as far as decides.

**Test.** `ALargeDouble.ThatIsComputedTakesNoMoreRoomThanASmallOne`.

**Cost.** A filter's estimate of work does not count that printing.

**Found by** an independent test of that fix.
