package org.crosswalk.lab.shapes;

/** What a seed may draw, and how often it does. */
public enum Feature {
    /** An exam is in a section, which is a course in a term. */
    SECTIONS(40),
    /** An exam belongs to a registration, which joins the student and the course or section. */
    REGISTRATIONS(40),
    /** A course is named by its department and its code, and a student refers to a department. */
    DEPARTMENTS(25),
    /** An exam refers twice to the staff, and both may be NULL. */
    EXAMINERS(20),
    /** The staff refers to itself. */
    BOSSES(10),
    /** A link table refers twice to the courses. */
    PREREQUISITES(15),
    /** An exam has a first sitting and a resit: in two tables, as two rows of one, or as two columns of the exam. */
    SITTINGS(20),
    /** Exams have one mapping for each status. */
    STATUSES(15),
    /** Some sites lack a table of parents, and repeat their values on each child. */
    FLAT(30),
    /** Some parents have no mapping of their own, and travel with their children. */
    GATHERED(45),
    /** A student goes only to the neighbours that she visits, and from those to her home. */
    VISITS(30),
    /** Two sites are one peer. */
    WITHIN(8),
    /** Some sites keep grades ten times as large. */
    SCALES(30),
    /** Against each one-way road, a mapping carries the grade alone. */
    GRADES_BACK(35),
    /** Every peer accepts every other's deletes. */
    ACCEPTS(50),

    /** A row gets a new number or code where it was entered. */
    NUMBERS(70),
    HOSTS_NUMBERS(50),
    /** A row gets another parent where it was entered. */
    MOVES(50),
    HOSTS_MOVES(30),
    DELETES(70),
    NULLS(50),
    UNDOS(50),
    /** An invented id is filled in. */
    FILLS(40),
    /** A site enters children whose parents it has no table for. */
    FLAT_ENTRIES(50),
    /** A transaction has several edits. */
    SHEETS(40),
    /** Two peers edit at once, while one of them is offline. */
    RACES(40);

    final int percent;

    Feature(int percent) {
        this.percent = percent;
    }
}
