# The dashboard laid out every day by the last calendar rule

- **Found by** an independent tester (a model).
- **Symptom.** With a change of the start hour years ahead, a day's table lacked its 02:00, and had the next day's as incomplete.
- **Cause.** `GET /v1/catalog` gave only a store's last rule.
- **Fix.** It gives today's rule, and all rules as `calendar` if there are several. The page takes each day's first and last hour, and
  the zone of an instant, from them. So the day before a change has its true length.
- **Cost.** One more optional field in the reply.
- **Test.** `analyst.TestDashboardLaysOutEachDayByItsOwnCalendarRule`
