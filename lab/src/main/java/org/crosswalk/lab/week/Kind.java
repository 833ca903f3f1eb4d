package org.crosswalk.lab.week;

/** What an edit is for, and its share of the clerks' edits. Kinds without a share come by the clock or with a case. */
enum Kind {
    NEW_GRADE("new grades", 0.70),
    CORRECTION("corrections at home", 0.12),
    CORRECTION_AWAY("corrections elsewhere", 0.03),
    DELETE("deletes", 0.03),
    REGISTRATION("registrations", 0.05),
    ENROLMENT("enrolments", 0.02),
    STUDENT_UPDATE("student updates", 0.05),
    CATALOGUE("catalogue edits", 0),
    FAN_OUT("changes of credits", 0),
    RESOLUTION("real ids given", 0),
    WITHDRAWAL("undos of real ids", 0),
    NEW_NUMBER("new numbers", 0);

    final String label;
    final double share;

    Kind(String label, double share) {
        this.label = label;
        this.share = share;
    }
}
