<?xml version="1.0" encoding="UTF-8"?>
<!-- Fetches SymmetricDS (GPL-3.0) for docs/rivals.md. It is no part of the build, and nothing links against it. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>org.crosswalk</groupId>
  <artifactId>symmetricds-jars</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>

  <dependencies>
    <dependency>
      <groupId>org.jumpmind.symmetric</groupId>
      <artifactId>symmetric-server</artifactId>
      <version>3.15.22</version>
      <exclusions>
        <exclusion>
          <groupId>org.jumpmind.symmetric</groupId>
          <artifactId>symmetric-wrapper</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <!-- Maven would otherwise pick an older one than SymmetricDS needs. -->
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-lang3</artifactId>
      <version>3.18.0</version>
    </dependency>
  </dependencies>
</project>
