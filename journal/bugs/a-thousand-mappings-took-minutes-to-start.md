# A thousand mappings took minutes to start

**Found by** a tester who had not written the code.

**How it showed.** `up` took 48 s for a peer that sends 1,000 tables, and did not end within two minutes for 2,000.

**Cause.** `Wiring.findInterests` went through all mappings for each pair of tables.

**Fix.** It goes through them once for each table, and the readers that never read a table share one `Interest`. By the study, `up` then takes 16 s and 42 s. It is still quadratic.

**Test.** `ManyMappingsTest`. At 518cc288 four times the tables took 45 times the iterations.
