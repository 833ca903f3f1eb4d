CREATE TABLE result (id INTEGER, day DATE, band INTEGER, note TEXT, PRIMARY KEY (id, day));
CREATE TABLE sample (name TEXT, weight REAL, fee DECIMAL(6,2), paid BOOLEAN, at TIMESTAMP, PRIMARY KEY (name, weight));
