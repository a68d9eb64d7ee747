# The console and `weir explain` gave wrong answers

| How it showed | Cause | Fix | Test, in `console_test.py` |
|---|---|---|---|
| An event outside its publisher's advertisement or entitlement "would be delivered" | The path began at the stream | The stream judges the event as it would a publish, and the outcome is `refused` | `test_an_event_outside_its_publishers_...`, twice |
| So would one without its publisher's key or sequence number, and any that a tenant asked about. An independent test of the first fix found these | Only two of the checks were made, and a tenant's `--publisher` was ignored | All four are made, and a tenant's `--publisher` is refused | `test_a_publishers_key_and_sequence_are_judged...`, in `operator_mistakes_test.py` |
| So would one from a tenant that was deleted or may not publish, and one whose sequence number had been used. An independent test of the operator's tools found these | Those checks were missing too | They are made | The same, which failed before |
| A monitor's click on its own event gave "there is no session" | The console names sessions TENANT/NAME, which brokers accept only from an administrator | The caller's own prefix is dropped when it asks as a tenant | `test_a_monitor_signs_in_after_a_wrong_credential...` |
| The total of filters fell when a durable subscriber stopped | It counted the index | It counts stored filters, which is also the metric `weir_stored_subscriptions` | `test_an_absent_sessions_filters_are_counted...` |
| Reasons were only in a tooltip, and warnings nowhere | The overview had no warnings | Both are listed under the header | The same, and the next |
| A stream with no holder vanished, and its site said "0 sessions" | Only the answers were read | It has a red row, and a site with a silent broker says how many are up | `test_a_stream_without_holders...` |
| A page whose broker had died kept its figures and its moving map | Nothing cleared them | They are cleared | `test_a_failover_is_shown...` |
| Long values were cut off, and a refusal did not say which filter stayed | One line for each event | Lines wrap, and the filter is named | `test_a_long_event_can_be_read...` |

**Cost.** A report goes through the broker's sessions once more.

**Found by** an independent test of the console in Chromium.
