CREATE TABLE result (id INTEGER, day DATE, band INTEGER, note TEXT, PRIMARY KEY (id, day));
CREATE TABLE sample (name TEXT, weight REAL, fee DECIMAL(6,2), paid BOOLEAN, at TIMESTAMP, PRIMARY KEY (name, weight));
CREATE TABLE unit (id INTEGER PRIMARY KEY, code TEXT UNIQUE, parent TEXT REFERENCES unit (code) ON UPDATE CASCADE,
                   partner TEXT REFERENCES unit (code) ON UPDATE SET NULL);
CREATE TABLE module (id INTEGER PRIMARY KEY, code TEXT UNIQUE, band INTEGER, note TEXT);
CREATE TABLE sitting (id INTEGER PRIMARY KEY, module INTEGER REFERENCES module, room TEXT);
CREATE TABLE desk (module TEXT REFERENCES module (code) ON UPDATE CASCADE, nr INTEGER, label TEXT UNIQUE, band INTEGER, PRIMARY KEY (module, nr));
