# Alerts and reports over ordinary queries

Nobody learned of a dark store or a falling category without watching the dashboard.
