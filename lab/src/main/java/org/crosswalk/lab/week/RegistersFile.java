package org.crosswalk.lab.week;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the model between the steps of a benchmark. The consortium is not stored, since the plan fixes it. */
final class RegistersFile {
    private static final int VERSION = 2;
    /** Such a model ends with how often each student has got a new number. */
    private static final int VERSION_WITH_NEW_NUMBERS = 3;

    private RegistersFile() {}

    static void write(Registers registers, Path file) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)))) {
            Plan plan = registers.plan;
            out.writeInt(plan.renumbers() ? VERSION_WITH_NEW_NUMBERS : VERSION);
            out.writeInt(plan.peers());
            out.writeLong(plan.rows());
            out.writeLong(plan.seed());
            out.writeUTF(String.join(",", plan.hosts()));
            out.writeInt(plan.firstPort());
            out.writeBoolean(plan.surrogate());
            out.writeInt(registers.runs);
            for (int[] counters : List.of(registers.programmeEditions, registers.creditChanges)) {
                for (int counter : counters) {
                    out.writeInt(counter);
                }
            }
            for (BitSet rows : numbered(registers)) {
                byte[] numbered = rows.toByteArray();
                out.writeInt(numbered.length);
                out.write(numbered);
            }
            out.writeInt(registers.students().size());
            for (Student student : registers.students()) {
                write(student, out);
            }
            for (Student student : plan.renumbers() ? registers.students() : List.<Student>of()) {
                out.writeByte(student.numberChanges);
            }
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    static Registers read(Path file) throws IOException {
        if (!Files.exists(file)) {
            throw new IOException(file + " is missing: nothing was generated here, or a run was cut short");
        }
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            int version = in.readInt();
            if (version != VERSION && version != VERSION_WITH_NEW_NUMBERS) {
                throw new IOException(file + " was written by another version of the workload");
            }
            Registers registers = new Registers(new Plan(
                    in.readInt(),
                    in.readLong(),
                    in.readLong(),
                    List.of(in.readUTF().split(",", -1)),
                    in.readInt(),
                    in.readBoolean(),
                    version == VERSION_WITH_NEW_NUMBERS));
            registers.runs = in.readInt();
            for (int[] counters : List.of(registers.programmeEditions, registers.creditChanges)) {
                for (int index = 0; index < counters.length; index++) {
                    counters[index] = in.readInt();
                }
            }
            for (BitSet rows : numbered(registers)) {
                rows.or(BitSet.valueOf(in.readNBytes(in.readInt())));
            }
            for (int left = in.readInt(); left > 0; left--) {
                readStudent(in, registers);
            }
            for (Student student : registers.plan.renumbers() ? registers.students() : List.<Student>of()) {
                student.numberChanges = in.readByte();
            }
            return registers;
        }
    }

    private static List<BitSet> numbered(Registers registers) {
        return registers.consortium.campuses().stream()
                .flatMap(campus -> Stream.of(registers.numberedCourses(campus), registers.numberedSections(campus)))
                .toList();
    }

    private static void write(Student student, DataOutput out) throws IOException {
        out.writeByte(student.route.size());
        for (int place = 0; place < student.route.size(); place++) {
            out.writeShort(student.route.at(place).index());
        }
        out.writeInt(student.nameChanges);
        out.writeInt(student.facultyChanges);
        out.writeByte(student.numberedAt);
        List<Grade> grades = student.liveGrades();
        out.writeShort(grades.size());
        for (Grade grade : grades) {
            out.writeShort(grade.course());
            out.writeByte(grade.score());
            out.writeByte(grade.enteredAt());
            out.writeBoolean(grade.stays);
            out.writeByte(grade.sitting);
            out.writeByte(grade.numberedAt);
            out.writeBoolean(grade.held != null);
            if (grade.held != null) {
                out.writeByte(grade.held.score);
                out.writeByte(grade.held.enteredAt);
                out.writeUTF(grade.held.transaction);
            }
        }
    }

    private static void readStudent(DataInput in, Registers registers) throws IOException {
        int size = in.readByte();
        Route route = registers.routes.home(in.readShort());
        while (route.size() < size) {
            route = route.with(in.readShort());
        }
        Student student = registers.register(route);
        student.nameChanges = in.readInt();
        student.facultyChanges = in.readInt();
        student.numberedAt = in.readByte();
        for (int left = in.readShort(); left > 0; left--) {
            Grade grade = new Grade(in.readShort(), in.readByte(), in.readByte());
            grade.stays = in.readBoolean();
            grade.sitting = in.readByte();
            grade.numberedAt = in.readByte();
            if (in.readBoolean()) {
                grade.held = new Grade.Held(in.readByte(), in.readByte());
                grade.held.transaction = in.readUTF();
            }
            student.grades.add(grade);
        }
    }
}
