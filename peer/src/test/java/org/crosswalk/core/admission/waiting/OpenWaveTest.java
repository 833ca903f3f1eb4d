package org.crosswalk.core.admission.waiting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.EnumSet;
import java.util.List;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;

class OpenWaveTest {
    private final OpenWave wave = new OpenWave(Tau.stamp(7, 1), 0, false);

    @Test
    void onlyACompleteWaveIsAdmitted() {
        assertThat(EnumSet.allOf(WaveState.class))
                .filteredOn(state -> state.mayBecome(WaveState.ADMITTED))
                .containsExactly(WaveState.COMPLETE);
    }

    @Test
    void aTimeOutNeverLetsAWaveShow() {
        wave.become(WaveState.OVERDUE);

        assertThatThrownBy(() -> wave.become(WaveState.COMPLETE)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aParkedWaveComesBackFromTheStoreAsItWas() {
        wave.become(WaveState.INCOMPLETE);
        wave.setAbsence(new Absence(3, 4, true, false));
        wave.stuckNeeds.add(Tau.stamp(5, 2));
        wave.waiters.addAll(List.of(Tau.stamp(9, 1), Tau.stamp(8, 3)));
        Encoder out = new Encoder();
        wave.write(out);

        assertThat(OpenWave.read(new Decoder(out.toBytes()), null))
                .usingRecursiveComparison()
                .isEqualTo(wave);
    }
}
