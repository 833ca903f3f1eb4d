CREATE TABLE guest (number text PRIMARY KEY);
CREATE TABLE results_of_the_written_examinations_of_the_winter_term_in_2025a (id integer PRIMARY KEY, grade integer);
CREATE TABLE results_of_the_written_examinations_of_the_winter_term_in_2025b (id integer PRIMARY KEY, grade integer);
