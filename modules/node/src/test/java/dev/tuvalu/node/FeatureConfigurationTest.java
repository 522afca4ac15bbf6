package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureConfigurationTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
   features.author.table=video | features.author.table is "video"
   features={author.table=clip, clip.table=user} | expected a feature with rows of its own
   features.author={table=clip, ttl=1h} | set features.clip.ttl instead
   features.author={table=clip, id_type=string} | features.author.id_type differs
   features.author.id_type=uuid | expected integer or string
   features.author.type=float | expected id or number
   features.author.id_type=number | expected integer or string
   features.author={type=number, max_ids=2} | features.author.max_ids is 2; expected 0
   features.author={type=number, id_type=string} | features.author has id_type = string and type = number
   features.author={type=number, table=clip} | features.author.type is number; expected id
   features.author.max_ids=513 | features.author.max_ids
   model.objectives=[like,like] | model.objectives lists "like" twice
   model.objectives=[clip] | model.objectives lists "clip"
   model.objectives=[a,b,c,d,e,f,g,h,i] | The length of model.objectives
   """)
    void refusesInvalidSchemaByKey(String override, String expectedMessage) {
        assertThatThrownBy(() -> Configuration.loadConfig(null, List.of(override)))
                .hasMessageContaining(expectedMessage);
    }
}
