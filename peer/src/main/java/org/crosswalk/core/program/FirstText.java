package org.crosswalk.core.program;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosswalk.model.network.Mapping;

/**
 * An invented variable as the network's first definition had it. Earlier releases named its placeholders after that text, and a change of the
 * mapping must not rename them.
 *
 * @param atoms for each of its body atoms, the position in the present text
 */
public record FirstText(Mapping mapping, int variable, List<Integer> atoms) {
    /** Empty if the first text had no such invention, or read a table that the present one does not. */
    static Optional<FirstText> of(Rule first, Rule now, int variable) {
        List<Integer> atoms = new ArrayList<>();
        for (int table : first.tables) {
            now.atoms()
                    .filter(atom -> now.tables[atom] == table && !atoms.contains(atom))
                    .findFirst()
                    .ifPresent(atoms::add);
        }
        return first.frontiers().keySet().stream()
                .filter(old -> atoms.size() == first.tables.length
                        && first.placeOfInvention(old) == now.placeOfInvention(variable))
                .findFirst()
                .map(old -> new FirstText(first.mapping, old, atoms));
    }
}
